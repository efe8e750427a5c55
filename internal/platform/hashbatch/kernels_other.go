//go:build !amd64

package hashbatch

func listMD5Kernels() []kernel    { return []kernel{{}} }
func listSHA256Kernels() []kernel { return []kernel{{}} }
