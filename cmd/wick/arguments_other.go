//go:build !linux

package main

func hideLinks() {}
