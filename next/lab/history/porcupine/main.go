// Judges histories of one register with Porcupine.
//
// Each line of the input is a call, "read|write|attempt VALUE INVOKED ENDED", and an empty line ends a history.
// The output has a line for each history: Ok, Illegal, or Unknown if the search took too long.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/anishathalye/porcupine"
)

type call struct{ kind, value string }

var register = porcupine.NondeterministicModel{
	Init: func() []interface{} { return []interface{}{"zeros"} },
	Step: func(state, input, _ interface{}) []interface{} {
		switch c := input.(call); {
		case c.kind == "attempt":
			return []interface{}{state, c.value}
		case c.kind == "write" || c.value == state:
			return []interface{}{c.value}
		default:
			return nil
		}
	},
	Equal: func(a, b interface{}) bool { return a == b },
}

func main() {
	var history []porcupine.Operation
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		if lines.Text() == "" {
			fmt.Println(porcupine.CheckOperationsTimeout(register.ToModel(), history, 10*time.Second))
			history = nil
			continue
		}
		var c call
		var invoked, ended int64
		if _, err := fmt.Sscan(lines.Text(), &c.kind, &c.value, &invoked, &ended); err != nil {
			log.Fatalf("bad line %q: %v", lines.Text(), err)
		}
		history = append(history, porcupine.Operation{Input: c, Call: invoked, Return: ended})
	}
}
