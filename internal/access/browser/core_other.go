//go:build !unix

package browser

func forbidCoreFiles() {}
