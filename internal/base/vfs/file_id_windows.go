package vfs

import (
	"fmt"
	"os"

	"golang.org/x/sys/windows"
)

// getFileID omits the creation time, which a renamed file inherits from the one that it
// replaces. An NTFS file index has a sequence number that changes when it is reused.
func getFileID(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	var information windows.ByHandleFileInformation
	err = windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &information)
	return fmt.Sprintf("%d:%d", information.FileIndexHigh, information.FileIndexLow), err
}
