package docs

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

var timerRow = regexp.MustCompile("\\| `([a-z/]+)` \\| `(\\w+)` \\| ([^|]*) \\|")

// constants has the expression of each constant of a package.
type constants map[string]ast.Expr

func constantsIn(t *testing.T, folder string) constants {
	t.Helper()
	all := constants{}
	files, _ := filepath.Glob("../internal/" + folder + "/*.go")
	for _, name := range files {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, declared := range file.Decls {
			if group, ok := declared.(*ast.GenDecl); ok && group.Tok == token.CONST {
				for _, spec := range group.Specs {
					for i, value := range spec.(*ast.ValueSpec).Values {
						all[spec.(*ast.ValueSpec).Names[i].Name] = value
					}
				}
			}
		}
	}
	return all
}

// value works out sums and products of times. A constant of another package must be the core's.
func (c constants) value(t *testing.T, e ast.Expr) time.Duration {
	t.Helper()
	switch e := e.(type) {
	case *ast.BasicLit:
		if n, err := strconv.Atoi(e.Value); err == nil {
			return time.Duration(n)
		}
	case *ast.Ident:
		return c.value(t, c[e.Name])
	case *ast.SelectorExpr:
		units := map[string]time.Duration{"Microsecond": time.Microsecond, "Millisecond": time.Millisecond, "Second": time.Second, "Minute": time.Minute}
		if unit, ok := units[e.Sel.Name]; ok {
			return unit
		}
		return constantsIn(t, "core/"+e.X.(*ast.Ident).Name).value(t, e.Sel)
	case *ast.BinaryExpr:
		switch x, y := c.value(t, e.X), c.value(t, e.Y); e.Op {
		case token.ADD:
			return x + y
		case token.SUB:
			return x - y
		case token.MUL:
			return time.Duration(int64(x) * int64(y))
		case token.QUO:
			return x / y
		}
	}
	t.Fatalf("the constant is missing, or is not a sum or product of times: %#v", e)
	return 0
}

func TestTheTableOfTimersHasTheValuesOfTheCode(t *testing.T) {
	page := read(t, "timers.md")
	rows, packages := timerRow.FindAllStringSubmatch(page, -1), map[string]constants{}
	if want := strings.Count(page, "\n|") - 2; len(rows) != want || want < 1 {
		t.Fatalf("%d of %d rows name a package, a constant and a time", len(rows), want)
	}
	for _, row := range rows {
		if packages[row[1]] == nil {
			packages[row[1]] = constantsIn(t, row[1])
		}
		t.Run(row[2], func(t *testing.T) {
			stated, err := time.ParseDuration(strings.NewReplacer(" min", "m", " ", "").Replace(row[3]))
			if is := packages[row[1]].value(t, ast.NewIdent(row[2])); err != nil || is != stated {
				t.Errorf("docs/timers.md says %s, and %s has %v", row[3], row[1], is)
			}
		})
	}
}
