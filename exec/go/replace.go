// Prepares a Go program for `hitless exec`. Run it in the folder of the program's go.mod:
//
//	go run /usr/share/hitless/go/replace.go [MODULE...]
//
// It copies each SCTP module that the program requires into hitless-sctp/, points the copy's socket calls at package
// hitless, and adds a `replace` line for it. Those are the modules whose name ends in /sctp, unless others are named.
// So the program keeps the interface and the habits of its own version of them. Run it again when that version changes.
package main

import (
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

//go:embed hitless/*.go hitless/*.s
var standIn embed.FS

const copies = "./hitless-sctp/"

var (
	served = regexp.MustCompile(`\bsyscall\.(Socket|Close|Listen|Shutdown|Bind|Accept4|Read|Write|Recvmsg|SendmsgN|` +
		`[SG]etsockoptInt|SetsockoptLinger|Syscall6)\(`)
	notServed = regexp.MustCompile(`\bsyscall\.(Accept|Connect|Recvfrom|Sendto|Sendmsg|Dup\d?|` +
		`Get(sock|peer)name|RawSyscall6)\(|\bunix\.(Socket|Recv\w+|Send\w+|Syscall6?)\(`)
	packageClause = regexp.MustCompile(`(?m)^package \w+`)
	// A goroutine's stack may move while it waits, which an address in a uintptr would not follow.
	takesAddress = regexp.MustCompile(`(?m)^func (\([^()]*\) )?\w+\([^()]*\buintptr\b`)
)

type module struct{ Path, Version string }

type goMod struct {
	Require []module
	Replace []struct{ Old, New module }
}

func runGo(result interface{}, words ...string) error {
	command := exec.Command("go", words...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("go %s: %w", strings.Join(words, " "), err)
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(output, result)
}

func sctpModulesOf(file goMod) (names []string) {
	for _, each := range file.Require {
		if path.Base(each.Path) == "sctp" {
			names = append(names, each.Path)
		}
	}
	return names
}

// Our line takes the place of any that the program had for that module. So that is noted beside the copy, and a later
// run puts it back first.
func undoEarlierRun(file goMod, name string) error {
	note := copies + name + ".was"
	for _, each := range file.Replace {
		if each.Old.Path != name {
			continue
		}
		if each.New.Path != copies+name {
			if err := os.MkdirAll(path.Dir(note), 0o777); err != nil {
				return err
			}
			return os.WriteFile(note, []byte(strings.TrimSuffix(each.New.Path+"@"+each.New.Version, "@")), 0o666)
		}
		if own, err := os.ReadFile(note); err == nil {
			return runGo(nil, "mod", "edit", "-replace", name+"="+string(own))
		}
	}
	os.Remove(note)
	return runGo(nil, "mod", "edit", "-dropreplace", name)
}

func redirect(source []byte, standInPath string) ([]byte, error) {
	if call := notServed.Find(source); call != nil {
		return nil, fmt.Errorf("it calls %s), which `hitless exec` does not serve", call)
	}
	source = takesAddress.ReplaceAll(source, []byte("//go:uintptrescapes\n$0"))
	if !served.Match(source) {
		return source, nil
	}
	source = served.ReplaceAll(source, []byte("hitless.$1("))
	source = packageClause.ReplaceAll(source, []byte(fmt.Sprintf("$0\n\nimport %q", standInPath)))
	return append(source, "\nvar _, _ = hitless.Close, syscall.Close // so that both imports are used\n"...), nil
}

func copyTree(from fs.FS, to string, change func([]byte) ([]byte, error)) error {
	return fs.WalkDir(from, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(to, name), 0o777)
		}
		content, err := fs.ReadFile(from, name)
		if err == nil && path.Ext(name) == ".go" && !strings.HasSuffix(name, "_test.go") {
			content, err = change(content)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return os.WriteFile(filepath.Join(to, name), content, 0o666)
	})
}

func replace(name, standInPath string) error {
	var original struct{ Dir string }
	if err := runGo(nil, "mod", "download", name); err != nil {
		return err
	}
	if err := runGo(&original, "list", "-mod=mod", "-m", "-json", name); err != nil {
		return err
	}
	if err := os.RemoveAll(copies + name); err != nil {
		return err
	}
	change := func(source []byte) ([]byte, error) { return redirect(source, standInPath) }
	if err := copyTree(os.DirFS(original.Dir), copies+name, change); err != nil {
		return err
	}
	if _, err := os.Stat(copies + name + "/go.mod"); err != nil {
		if err := os.WriteFile(copies+name+"/go.mod", []byte("module "+name+"\n"), 0o666); err != nil {
			return err
		}
	}
	fmt.Printf("replace %s => %s\n", name, copies+name)
	return runGo(nil, "mod", "edit", "-replace", name+"="+copies+name)
}

// A program has one agent, so all copies share the first one's package hitless.
func run() error {
	var file goMod
	if err := runGo(&file, "mod", "edit", "-json"); err != nil {
		return err
	}
	modules := os.Args[1:]
	if len(modules) == 0 {
		modules = sctpModulesOf(file)
	}
	if len(modules) == 0 {
		return errors.New("go.mod requires no module whose name ends in /sctp; name the one that has the sockets")
	}
	for _, name := range modules {
		if err := undoEarlierRun(file, name); err != nil {
			return err
		}
	}
	for _, name := range modules {
		if err := replace(name, modules[0]+"/hitless"); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return copyTree(standIn, copies+modules[0], func(source []byte) ([]byte, error) { return source, nil })
}

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
