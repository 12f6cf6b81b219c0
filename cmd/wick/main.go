// Wick joins a private routed network, and hosts and reads services in it.
// docs/commands.md describes each command.
package main

import "lanternwick.org/wick/internal/cli"

func main() { cli.Main() }
