package script

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/drill/textfile"
)

const maxMilliseconds = 1_000_000_000

var (
	optionPattern     = regexp.MustCompile(`^([A-Za-z_]+)=(.*)$`)
	namePattern       = regexp.MustCompile(`^[\pL\pN_-]+$`)
	memberNamePattern = regexp.MustCompile(`^[rgs][1-9][0-9]{0,3}$`)
	// separatorPattern matches what joins the parts of a list, a range or an option.
	separatorPattern = regexp.MustCompile(`\s*(,|\.\.|=)\s*`)
	operatorPattern  = regexp.MustCompile(`[<>=!]+`)
)

// splitArguments returns the words after the keyword. Spaces around a separator or an operator are optional.
func splitArguments(keyword string, words []string) []string {
	text := separatorPattern.ReplaceAllString(strings.Join(words[1:], " "), "$1")
	if keyword == "if" || keyword == "expect" {
		text = operatorPattern.ReplaceAllString(text, " $0 ")
	}
	if keyword == "expect" {
		text = strings.ReplaceAll(text, "*", " * ")
	}
	return strings.Fields(text)
}

// arguments holds the unconsumed words of a step. It keeps the first error, which finish returns,
// so that the parser of a step is a single expression.
type arguments struct {
	positional []string
	options    map[string]string
	err        error
}

// argument is one value and the name by which errors refer to it.
type argument struct {
	parent *arguments
	name   string
	text   string
}

func newArguments(words []string) *arguments {
	a := &arguments{options: map[string]string{}}
	for _, word := range words {
		match := optionPattern.FindStringSubmatch(word)
		if match == nil {
			a.positional = append(a.positional, word)
			continue
		}
		key := strings.ToLower(match[1])
		if _, exists := a.options[key]; exists {
			a.recordError(fmt.Errorf("option %s is given twice", key))
		}
		a.options[key] = match[2]
	}
	return a
}

func (a *arguments) recordError(err error) {
	if a.err == nil {
		a.err = err
	}
}

func (a *arguments) takePositional(name string) argument {
	if len(a.positional) == 0 {
		a.recordError(fmt.Errorf("%s is missing", name))
	}
	return a.takeOptionalPositional(name, "")
}

func (a *arguments) takeOptionalPositional(name, defaultText string) argument {
	if len(a.positional) == 0 {
		return argument{a, name, defaultText}
	}
	text := a.positional[0]
	a.positional = a.positional[1:]
	return argument{a, name, text}
}

// takeKeyword consumes the next word if it is keyword.
func (a *arguments) takeKeyword(keyword string) bool {
	isPresent := len(a.positional) > 0 && strings.EqualFold(a.positional[0], keyword)
	if isPresent {
		a.positional = a.positional[1:]
	}
	return isPresent
}

func (a *arguments) takeOption(key, defaultText string) argument {
	text, exists := a.options[key]
	if !exists {
		text = defaultText
	}
	delete(a.options, key)
	return argument{a, key, text}
}

func (a *arguments) finish() error {
	if len(a.positional) > 0 {
		a.recordError(fmt.Errorf("unexpected argument %q", a.positional[0]))
	}
	if len(a.options) > 0 {
		a.recordError(fmt.Errorf("unknown option %s", joinKeys(a.options)))
	}
	return a.err
}

func joinKeys[Value any](values map[string]Value) string {
	return strings.Join(slices.Sorted(maps.Keys(values)), ", ")
}

func (a argument) rejectValue(expected string) {
	a.parent.recordError(fmt.Errorf("%s is %q, expected %s", a.name, a.text, expected))
}

func (a argument) withText(text string) argument { return argument{a.parent, a.name, text} }

func (a argument) toLowerCase() string { return strings.ToLower(a.text) }

func (a argument) parseChoice(choices ...string) string {
	if !slices.Contains(choices, a.toLowerCase()) {
		a.rejectValue("one of " + strings.Join(choices, ", "))
	}
	return a.toLowerCase()
}

func (a argument) parseName() string {
	if !namePattern.MatchString(a.text) {
		a.rejectValue("letters, digits, underscores and hyphens")
	}
	return a.text
}

func (a argument) parseInteger(minimum, maximum int) int {
	value, err := strconv.Atoi(a.text)
	if err != nil || value < minimum || value > maximum {
		a.rejectValue(fmt.Sprintf("an integer between %d and %d", minimum, maximum))
	}
	return value
}

func (a argument) parseDuration() time.Duration {
	duration, err := textfile.ParseDuration(a.text, 0, maxMilliseconds)
	if err != nil {
		a.parent.recordError(fmt.Errorf("%s is %q, %w", a.name, a.text, err))
	}
	return duration
}

func (a argument) parseDurationRange() DurationRange {
	low, high, isRange := strings.Cut(a.text, "..")
	if !isRange {
		high = low
	}
	lowMs, lowErr := strconv.Atoi(low)
	if _, highErr := strconv.Atoi(high); lowErr == nil && lowMs != 0 && highErr != nil {
		a.rejectValue("MIN..MAX with a unit on both or on neither") // 1..2s could start at 1 ms or at 1 s
	}
	durations := DurationRange{Min: a.withText(low).parseDuration(), Max: a.withText(high).parseDuration()}
	if durations.Min > durations.Max {
		a.rejectValue("MIN..MAX with MIN at most MAX")
	}
	return durations
}

func (a argument) parseTarget() Target {
	target := Target(a.toLowerCase())
	roles := []Target{TargetPrimary, TargetBackup, TargetAny, TargetNext, TargetLast, TargetGateway}
	if target.isGroup() {
		a.rejectValue("one member: all, gateways, standbys and zone are valid only as the whole list of a step's targets")
	} else if !slices.Contains(roles, target) && !target.isName() {
		a.rejectValue("primary, backup, any, next, last, gateway or a name such as r1 or g1")
	}
	return target
}

func (a argument) parseTargets() []Target {
	if target := Target(a.toLowerCase()); target.isGroup() {
		return []Target{target}
	}
	var targets []Target
	for text := range strings.SplitSeq(a.text, ",") {
		target := a.withText(text).parseTarget()
		if slices.Contains(targets, target) && !slices.Contains([]Target{TargetBackup, TargetAny, TargetNext, TargetGateway}, target) {
			a.rejectValue(fmt.Sprintf("%s only once", target))
		}
		targets = append(targets, target)
	}
	return targets
}

// isGroup reports whether t selects several members, and so cannot be part of a list.
func (t Target) isGroup() bool {
	return t == TargetAll || t == TargetGateways || t == TargetStandbys || t == TargetZone
}

func (t Target) isName() bool { return memberNamePattern.MatchString(string(t)) }

func (t Target) selectsGateways() bool {
	return t == TargetGateway || t == TargetGateways || t.isName() && t[0] == 'g'
}

func (t Target) selectsStandbys() bool { return t == TargetStandbys || t.isName() && t[0] == 's' }
