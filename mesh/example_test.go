package mesh_test

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"

	"lanternwick.org/wick/mesh"
)

// An HTTP client that reaches the mesh and nothing else.
func ExampleOpen() {
	client := http.Client{Transport: &http.Transport{DialContext: mesh.Open}}
	reply, err := client.Get("http://library.wick/")
	if err != nil {
		log.Fatal(err)
	}
	defer reply.Body.Close()
	if _, err := io.Copy(os.Stdout, reply.Body); err != nil {
		log.Print(err)
	}
}

// A web server on the block made by "wick claim poems". It opens no port on this machine.
func ExampleListen() {
	listener, err := mesh.Listen(context.Background(), "tcp", "poems:80")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("serving at", listener.Addr())
	log.Fatal(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header()["Date"] = nil // keep this machine's clock private
		fmt.Fprintln(w, "Hello from somewhere.")
	})))
}

// A datagram through a router in another directory.
func ExampleRouter_Dial() {
	conn, err := mesh.Router{Dir: "/var/lib/wick"}.Dial(context.Background(), "udp", "library.wick:7")
	if err != nil {
		log.Fatal(err)
	}
	defer conn.Close()
	if _, err := conn.Write([]byte("one datagram")); err != nil {
		log.Print(err)
	}
}
