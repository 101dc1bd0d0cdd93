// Goroutines look at the same files from every depth of their small stacks, before, during and after moves.
package main

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

func survey(depth int, moves int) (text string) {
	if depth > 0 {
		return survey(depth-1, moves)
	}
	folder, _ := os.Open("d")
	defer folder.Close()
	for names, _ := folder.Readdirnames(200); len(names) > 0; names, _ = folder.Readdirnames(200) {
		var status syscall.Stat_t
		err := syscall.Stat("d/"+names[0], &status)
		text += fmt.Sprint(err, names, status.Dev, status.Ino, status.Ctim)
		if moves--; moves >= 0 {
			for os.WriteFile("/work/waiting", nil, 0644); syscall.Access("/work/waiting", 0) == nil; {
				time.Sleep(5 * time.Millisecond)
			}
		}
	}
	return text
}

func main() {
	os.Mkdir("d", 0755)
	for i := 0; i < 1000; i++ {
		os.WriteFile(fmt.Sprint("d/", i), nil, 0644)
	}
	before, results := survey(0, 0), make(chan string, 201)
	results <- survey(0, 3)
	for depth := 0; depth < 200; depth++ {
		go func(depth int) { results <- survey(depth, 0) }(depth)
	}
	for i := 0; i < 201; i++ {
		if <-results != before {
			panic("different")
		}
	}
	fmt.Println("same")
}
