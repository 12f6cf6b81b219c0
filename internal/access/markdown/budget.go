package markdown

import (
	"bytes"
	"errors"
	"runtime"
	"time"

	"github.com/yuin/goldmark/v2/ast"
	"github.com/yuin/goldmark/v2/parser"
	"github.com/yuin/goldmark/v2/text"
)

// A short text can ask for much: a table fills in its short rows, a reference repeats a long address, and some
// runs of marks take time in the square of their length. So the work is metered. See journal/folder-lists.md.
const (
	// maxSteps is about the number of nodes in a text's tree, of 200 bytes each.
	maxSteps = 150_000
	maxDepth = 100
	maxPage  = 8 << 20
	// maxTime is for what the steps do not count. A book takes a small board a tenth of it.
	maxTime = 5 * time.Second
)

// ErrTooCostly is the error for a text that would take too much memory or time.
var ErrTooCostly = errors.New("the text is too costly to show as a page")

var budgetKey = parser.NewContextKey()

type budget struct {
	steps     int
	ends      time.Time
	reference int // what a reference may cost, once that is known
}

func newBudget(source []byte) *budget {
	b := &budget{steps: maxSteps, ends: time.Now().Add(maxTime)}
	b.spend(bytes.Count(source, []byte("\n")) + 3*(bytes.Count(source, []byte("@"))+bytes.Count(source, []byte("://"))+bytes.Count(source, []byte("www."))))
	return b
}

func (b *budget) spend(steps int) {
	b.steps -= steps
	if b.steps < 0 || time.Now().After(b.ends) {
		panic(ErrTooCostly)
	}
	if b.steps%64 == 0 {
		runtime.Gosched() // the router's tunnels share this thread
	}
}

func spend(context parser.Context, steps int) { context.Get(budgetKey).(*budget).spend(steps) }

// The meters are asked first wherever a node may begin, and never take anything.
type (
	blockMeter  struct{ parser.BlockParser }
	inlineMeter struct{}
	tableMeter  struct{}
)

func (blockMeter) Trigger() []byte             { return []byte(">-+*0123456789[#`~<") }
func (blockMeter) CanInterruptParagraph() bool { return true }

func (blockMeter) Open(_ ast.Node, reader text.Reader, context parser.Context) (ast.Node, parser.State) {
	_, line := reader.Position() // a tab has each level copy it
	spend(context, 2+line.Len()>>8)
	if len(context.OpenedBlocks()) > maxDepth {
		panic(ErrTooCostly)
	}
	return nil, parser.NoChildren
}

func (inlineMeter) Trigger() []byte { return []byte("*_~![]<`") }

func (inlineMeter) Parse(_ ast.Node, reader text.Reader, context parser.Context) ast.Node {
	b := context.Get(budgetKey).(*budget)
	b.spend(2)
	if reader.Peek() != ']' {
		return nil
	}
	if b.reference == 0 {
		b.reference = 1
		for _, definition := range context.LinkDefinitions() {
			b.reference = max(b.reference, (len(definition.Destination())+len(definition.Title()))>>8)
		}
	}
	b.spend(b.reference)
	return nil
}

// Transform pays for the cells of the table that a paragraph may become.
func (tableMeter) Transform(paragraph *ast.Paragraph, reader text.Reader, context parser.Context) {
	columns, cells := 0, 1
	for _, segment := range paragraph.Source() {
		line := segment.Bytes(reader.Source())
		if columns == 0 && len(bytes.Trim(line, "|-: \t\n")) == 0 {
			columns = bytes.Count(line, []byte("|")) + 1
		}
		cells = min(cells+max(columns, bytes.Count(line, []byte("|"))), maxSteps)
	}
	spend(context, 2*cells)
}

// A searchMeter pays for the lines that its parser goes through in search of a closing mark. One that is missing is
// sought to the paragraph's end, for each opening mark anew.
type searchMeter struct{ parser.InlineParser }

func (m searchMeter) Parse(parent ast.Node, reader text.Reader, context parser.Context) ast.Node {
	return m.InlineParser.Parse(parent, meteredReader{reader, context}, context)
}

type meteredReader struct {
	text.Reader
	context parser.Context
}

func (r meteredReader) AdvanceLine() {
	line, _ := r.PeekLine()
	spend(r.context, 1+len(line)>>8)
	r.Reader.AdvanceLine()
}

type limitedPage struct{ page *bytes.Buffer }

func (w limitedPage) Write(p []byte) (int, error) {
	if w.page.Len()+len(p) > maxPage {
		panic(ErrTooCostly) // the renderer would go on after an error
	}
	return w.page.Write(p)
}
