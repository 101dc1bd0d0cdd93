#: conda = ["go-nocgo"]
#: cores = 2
# Go's own static tools compile its standard library, and the static program that they make walks their source.
cat >walk.go <<'END'
package main

import ("fmt"; "go/parser"; "go/token"; "io/fs"; "os"; "path/filepath")

func main() {
    filepath.WalkDir(os.Args[1], func(path string, _ fs.DirEntry, err error) error {
        if tree, failure := parser.ParseFile(token.NewFileSet(), path, nil, 0); failure == nil {
            fmt.Println(path, len(tree.Decls))
        }
        return err
    })
}
END
export GOMAXPROCS=2 CGO_ENABLED=0
go build -trimpath -o /tmp/walk walk.go
for pass in 1 2 3 4 5; do /tmp/walk /software/go/src; done
