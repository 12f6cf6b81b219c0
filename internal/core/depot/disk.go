package depot

// Disk is where a Store's pieces lie, each under a number that is used once. Nothing on it outlasts the Store.
// No method waits. Each done is called once, during the call or later, by whoever may run the loop.
type Disk interface {
	// Write keeps data, which nobody changes afterwards.
	Write(number uint64, data []byte, done func(ok bool))
	// Read gives a copy of the data, or nil.
	Read(number uint64, done func(data []byte))
	Remove(number uint64)
}

// Memory is a Disk for tests and the simulator.
type Memory map[uint64][]byte

func (m Memory) Write(number uint64, data []byte, done func(bool)) {
	m[number] = data
	done(true)
}

func (m Memory) Read(number uint64, done func([]byte)) { done(append([]byte(nil), m[number]...)) }

// Remove implements Disk.
func (m Memory) Remove(number uint64) { delete(m, number) }
