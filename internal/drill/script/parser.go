package script

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/drill/textfile"
)

const (
	maxNestingDepth = 16
	maxRepeatCount  = 1_000_000_000
)

// blockKeywords maps each keyword that ends or divides a block to the keyword that opens it.
var blockKeywords = map[string]string{"endrepeat": "repeat", "else": "if", "endif": "if", "or": "choose", "endchoose": "choose"}

type parser struct {
	script    *Script
	variables *variables
	// lines are the lines that have not been parsed yet.
	lines []textfile.Line
	depth int
	// isSkipping is true in a branch of an if step that was not selected. Its syntax is still checked.
	isSkipping bool
	// isInRuntimeBlock is true inside repeat and choose.
	isInRuntimeBlock bool
}

// Parse reads and validates a script. name appears in errors; overrides take precedence over set steps.
func Parse(name string, source io.Reader, overrides map[string]string) (*Script, error) {
	lines, err := textfile.ReadLines(name, source)
	if err != nil {
		return nil, err
	}
	p := &parser{script: &Script{Name: name}, variables: newVariables(), lines: lines}
	if err := p.variables.applyOverrides(overrides); err != nil {
		return nil, err
	}
	if p.script.Steps, _, err = p.parseBlock(textfile.Line{}); err != nil {
		return nil, err
	}
	if len(p.script.Steps) == 0 {
		return nil, fmt.Errorf("%s: the script has no steps", name)
	}
	if err := p.variables.checkOverridesUsed(name); err != nil {
		return nil, err
	}
	p.script.Variables, p.script.Settings = p.variables.values, p.variables.settings
	if err := validateOrder(p.script); err != nil {
		return nil, err
	}
	return p.script, nil
}

// WrapError adds the script name and line to err, unless err is nil or has them already.
func (s *Script) WrapError(line int, err error) error {
	if _, hasLine := errors.AsType[*Error](err); hasLine || err == nil {
		return err
	}
	return &Error{Name: s.Name, Line: line, Cause: err}
}

// parseBlock parses steps up to one of terminators, which it consumes and returns. Without
// terminators it parses to the end of the script.
func (p *parser) parseBlock(opener textfile.Line, terminators ...string) (steps []Step, terminator string, err error) {
	if p.depth > maxNestingDepth {
		return nil, "", fmt.Errorf("blocks are nested more than %d deep", maxNestingDepth)
	}
	p.depth++
	defer func() { p.depth-- }()
	for len(p.lines) > 0 {
		line := p.lines[0]
		p.lines = p.lines[1:]
		words := strings.Fields(line.Text)
		keyword := strings.ToLower(words[0])
		if slices.Contains(terminators, keyword) {
			if len(words) > 1 {
				return nil, "", p.script.WrapError(line.Number, fmt.Errorf("%s takes no arguments", keyword))
			}
			return steps, keyword, nil
		}
		parsed, err := p.parseLine(keyword, line)
		if err != nil {
			return nil, "", p.script.WrapError(line.Number, err)
		}
		steps = append(steps, parsed...)
	}
	if len(terminators) > 0 {
		return nil, "", fmt.Errorf("%q has no matching %s", opener.Text, terminators[0])
	}
	return steps, "", nil
}

func (p *parser) parseLine(keyword string, line textfile.Line) ([]Step, error) {
	if opener, exists := blockKeywords[keyword]; exists {
		return nil, fmt.Errorf("%s has no matching %s", keyword, opener)
	}
	syntax, exists := syntaxByKeyword[keyword]
	if !exists {
		return nil, fmt.Errorf("unknown step %q: expected one of %s", keyword, joinKeys(syntaxByKeyword))
	}
	text, err := p.variables.expandReferences(line.Text, p.isSkipping)
	if err != nil {
		return nil, err
	}
	words := strings.Fields(text)
	arguments := newArguments(splitArguments(keyword, words))
	step := Step{Line: line.Number, Text: strings.Join(words, " "), Command: syntax.parse(arguments)}
	// A variable can have a value that is valid only in the branch that its value selects.
	if err := arguments.finish(); err != nil && (!p.isSkipping || text == line.Text) {
		return nil, fmt.Errorf("%w (usage: %s)", err, strings.TrimSpace(keyword+" "+syntax.usage))
	}
	switch command := step.Command.(type) {
	case condition:
		return p.parseConditional(line, bool(command))
	case assignment, Expectation:
		return nil, p.addDeclaration(keyword, step)
	case Repeat:
		var blocks [][]Step
		if blocks, err = p.parseRuntimeBlocks(line, "endrepeat"); err == nil {
			command.Body = blocks[0]
			step.Command = command
		}
	case Choose:
		command.Branches, err = p.parseRuntimeBlocks(line, "endchoose", "or")
		step.Command = command
	}
	return []Step{step}, err
}

// parseRuntimeBlocks parses blocks up to terminators[0]. The other terminators divide them.
func (p *parser) parseRuntimeBlocks(opener textfile.Line, terminators ...string) ([][]Step, error) {
	defer func(previous bool) { p.isInRuntimeBlock = previous }(p.isInRuntimeBlock)
	p.isInRuntimeBlock = true
	var blocks [][]Step
	for {
		block, terminator, err := p.parseBlock(opener, terminators...)
		if blocks = append(blocks, block); err != nil || terminator == terminators[0] {
			return blocks, err
		}
	}
}

// parseConditional returns the steps of the selected branch.
func (p *parser) parseConditional(opener textfile.Line, isTrue bool) ([]Step, error) {
	wasSkipping := p.isSkipping
	defer func() { p.isSkipping = wasSkipping }()
	p.isSkipping = wasSkipping || !isTrue
	thenSteps, terminator, err := p.parseBlock(opener, "endif", "else")
	var elseSteps []Step
	if terminator == "else" {
		p.isSkipping = wasSkipping || isTrue
		elseSteps, _, err = p.parseBlock(opener, "endif")
	}
	if isTrue {
		return thenSteps, err
	}
	return elseSteps, err
}

func (p *parser) addDeclaration(keyword string, step Step) error {
	if p.isInRuntimeBlock {
		return fmt.Errorf("%s is evaluated once and cannot be inside repeat or choose", keyword)
	}
	switch command := step.Command.(type) {
	case assignment:
		return p.variables.applyAssignment(command, p.isSkipping)
	case Expectation:
		if command.Line = step.Line; !p.isSkipping {
			p.script.Expectations = append(p.script.Expectations, command)
		}
	}
	return nil
}

// condition is the value of an if step.
type condition bool

func parseCondition(a *arguments) any {
	value := a.takePositional("VALUE").toLowerCase()
	isEquality := a.takePositional("the operator").parseChoice("==", "!=") == "=="
	alternatives := strings.Split(a.takePositional("VALUE").toLowerCase(), ",")
	return condition(slices.Contains(alternatives, value) == isEquality)
}

func parseRepeat(a *arguments) any {
	command := Repeat{
		Count:    a.takePositional("N").parseInteger(0, maxRepeatCount),
		Interval: a.takeOption("interval", "0").parseDuration(),
	}
	if _, isSet := a.options["until"]; isSet {
		command.EndsWhenHealthy = a.takeOption("until", "").parseChoice("healthy") == "healthy"
	}
	return command
}
