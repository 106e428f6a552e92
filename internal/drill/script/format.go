package script

import (
	"fmt"
	"strings"
)

// Format returns the text of s without comments, and with its variables and conditionals resolved.
func (s *Script) Format() string {
	var text strings.Builder
	formatSteps(&text, s.Steps, "")
	for _, e := range s.Expectations {
		fmt.Fprintln(&text, "expect", e.DescribeCondition())
	}
	return text.String()
}

func formatSteps(text *strings.Builder, steps []Step, indentation string) {
	for _, step := range steps {
		fmt.Fprintln(text, indentation+step.Text)
		switch command := step.Command.(type) {
		case Repeat:
			formatSteps(text, command.Body, indentation+"  ")
			fmt.Fprintln(text, indentation+"endrepeat")
		case Choose:
			for index, branch := range command.Branches {
				if index > 0 {
					fmt.Fprintln(text, indentation+"or")
				}
				formatSteps(text, branch, indentation+"  ")
			}
			fmt.Fprintln(text, indentation+"endchoose")
		}
	}
}
