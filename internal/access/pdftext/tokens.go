package pdftext

import (
	"bytes"
	"encoding/hex"
	"iter"
	"regexp"
	"strings"
	"sync"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

// Pages and tables of characters are programs, in which each operator follows its operands.

type kind int

const (
	operator kind = iota
	number
	name
	text
	bracket
)

type token struct {
	kind  kind
	value []byte
}

const (
	spaces     = " \t\r\n\f\x00"
	delimiters = "()<>[]{}/%"
)

var endsWord = func() (ends [256]bool) {
	for _, c := range []byte(spaces + delimiters) {
		ends[c] = true
	}
	return ends
}()

// pictureEnd follows the pixels of a picture that lies within a program. What comes next must look like a program again.
var pictureEnd = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`EI(?:\s[\s -~]{8}|\s[\s -~]*\z|\z)`) })

// tokensOf leaves out comments and pictures.
func tokensOf(program []byte) iter.Seq[token] {
	return func(yield func(token) bool) {
		for len(program) > 0 {
			var next token
			size := 1
			switch c := program[0]; {
			case strings.IndexByte(spaces, c) >= 0:
				program = program[1:]
				continue
			case c == '%':
				program = program[endOf(program, "\r\n"):]
				continue
			case c == '(':
				size = literalSize(program)
				value, _ := types.Unescape(string(bytes.TrimSuffix(program[1:size], []byte(")")))) // it bears with any escape
				next = token{text, value}
			case bytes.HasPrefix(program, []byte("<<")):
				next, size = token{bracket, program[:2]}, 2
			case c == '<':
				size = endOf(program, ">")
				value, _ := hex.AppendDecode(nil, append(bytes.Join(bytes.Fields(program[1:size]), nil), '0')) // a last digit may be left out
				next, size = token{text, value}, min(size+1, len(program))
			case c != '/' && endsWord[c]:
				next = token{bracket, program[:1]}
			default:
				for size < len(program) && !endsWord[program[size]] {
					size++
				}
				next = word(program[:size])
			}
			if program = program[size:]; !yield(next) {
				return
			}
			if next.kind == operator && string(next.value) == "ID" {
				if at := pictureEnd().FindIndex(program); at != nil {
					program = program[at[0]:]
				} else {
					return
				}
			}
		}
	}
}

func word(letters []byte) token {
	switch c := letters[0]; {
	case c == '/':
		return token{name, letters[1:]}
	case c >= '0' && c <= '9', c == '-', c == '+', c == '.':
		return token{number, letters}
	}
	return token{operator, letters}
}

func endOf(program []byte, signs string) int {
	if at := bytes.IndexAny(program, signs); at >= 0 {
		return at
	}
	return len(program)
}

// literalSize returns the length of the text in brackets with which a program begins.
func literalSize(program []byte) int {
	depth := 0
	for at := 0; at < len(program); at++ {
		switch program[at] {
		case '\\':
			at++
		case '(':
			depth++
		case ')':
			if depth--; depth == 0 {
				return at + 1
			}
		}
	}
	return len(program)
}
