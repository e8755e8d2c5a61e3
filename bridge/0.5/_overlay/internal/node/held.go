package node

// Held is a folder that the process which runs this one has claimed. It is not to be closed.
func Held(dir string) Folder { return Folder{dir: dir} }
