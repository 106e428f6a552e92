package script

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"
)

const maxValueBytes = 256

var (
	variableNamePattern = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
	referencePattern    = regexp.MustCompile(`\$\{[^}]*\}?`)
	// operandPattern matches an operator and the operand after it.
	operandPattern = regexp.MustCompile(`[-+*/][^-+*/]*`)
)

// assignment is a set step.
type assignment struct {
	name, value string
	choices     []string
}

// variables holds the variables of a script by their lower-case names.
type variables struct {
	values map[string]string
	// skippedValues holds the assignments of branches that were not selected. Only such branches see them.
	skippedValues map[string]string
	isOverridden  map[string]bool
	isUsed        map[string]bool
	settings      Settings
}

func newVariables() *variables {
	return &variables{
		values: map[string]string{}, skippedValues: map[string]string{},
		isOverridden: map[string]bool{}, isUsed: map[string]bool{},
	}
}

func parseAssignment(a *arguments) any {
	command := assignment{name: a.takePositional("NAME").toLowerCase(), value: a.takePositional("VALUE").text}
	if choices := a.takeOption("choices", "").toLowerCase(); choices != "" {
		command.choices = strings.Split(choices, ",")
	}
	return command
}

func (v *variables) applyOverrides(overrides map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(overrides)) {
		if err := v.setValue(strings.ToLower(name), overrides[name]); err != nil {
			return fmt.Errorf("--set: %w", err)
		}
		v.isOverridden[strings.ToLower(name)] = true
	}
	return nil
}

// checkOverridesUsed rejects a misspelled override, which would silently run the default drill.
func (v *variables) checkOverridesUsed(scriptName string) error {
	for _, name := range slices.Sorted(maps.Keys(v.isOverridden)) {
		if !v.isUsed[name] && !isSetting(name) {
			known := append(slices.Sorted(maps.Keys(v.isUsed)), joinKeys(settingParsers), serveOptionPrefix+"OPTION")
			return fmt.Errorf("--set: %s has no variable %q: expected one of %s", scriptName, name, strings.Join(known, ", "))
		}
	}
	return nil
}

func (v *variables) applyAssignment(command assignment, isSkipping bool) error {
	v.isUsed[command.name] = true
	if isSkipping {
		v.skippedValues[command.name] = command.value
		return validateVariable(command.name, command.value)
	}
	if !v.isOverridden[command.name] {
		if err := v.setValue(command.name, command.value); err != nil {
			return err
		}
	}
	var a arguments
	if command.choices != nil {
		argument{&a, "variable " + command.name, v.values[command.name]}.parseChoice(command.choices...)
	}
	return a.err
}

func validateVariable(name, value string) error {
	if !variableNamePattern.MatchString(name) && !isSetting(name) {
		return fmt.Errorf("variable name %q is invalid: expected letters, digits and underscores", name)
	}
	if value == "" || len(value) > maxValueBytes {
		return fmt.Errorf("the value of variable %s has %d bytes, expected 1 to %d", name, len(value), maxValueBytes)
	}
	return nil
}

func (v *variables) setValue(name, value string) error {
	if err := validateVariable(name, value); err != nil {
		return err
	}
	v.values[name] = value
	return v.settings.apply(name, value)
}

// expandReferences replaces each ${NAME} and ${EXPRESSION} in text.
func (v *variables) expandReferences(text string, isSkipping bool) (string, error) {
	var firstErr error
	expanded := referencePattern.ReplaceAllStringFunc(text, func(reference string) string {
		value, err := v.evaluateReference(reference, isSkipping)
		if err != nil && firstErr == nil {
			firstErr = fmt.Errorf("%s: %w", reference, err)
		}
		return value
	})
	return expanded, firstErr
}

func (v *variables) evaluateReference(reference string, isSkipping bool) (string, error) {
	expression, isClosed := strings.CutSuffix(strings.TrimPrefix(reference, "${"), "}")
	if !isClosed {
		return "", errors.New("the closing brace is missing")
	}
	if !operandPattern.MatchString(expression) {
		return v.getValue(expression, isSkipping)
	}
	// sum holds the completed terms, and term the product in progress.
	sum, term := new(big.Int), new(big.Int)
	for _, match := range operandPattern.FindAllString("+"+expression, -1) {
		operand, err := v.getOperand(strings.TrimSpace(match[1:]), isSkipping)
		if err != nil {
			return "", err
		}
		switch match[0] {
		case '+':
			sum, term = sum.Add(sum, term), operand
		case '-':
			sum, term = sum.Add(sum, term), operand.Neg(operand)
		case '*':
			term.Mul(term, operand)
		case '/':
			if operand.Sign() == 0 {
				return "", errors.New("division by zero")
			}
			term.Quo(term, operand)
		}
		if !term.IsInt64() {
			return "", errors.New("the result exceeds 64 bits")
		}
	}
	return sum.Add(sum, term).String(), nil
}

func (v *variables) getOperand(text string, isSkipping bool) (*big.Int, error) {
	if variableNamePattern.MatchString(strings.ToLower(text)) {
		var err error
		if text, err = v.getValue(text, isSkipping); err != nil {
			return nil, err
		}
	}
	operand, isInteger := new(big.Int).SetString(text, 10)
	if !isInteger {
		return nil, fmt.Errorf("operand %q is not an integer", text)
	}
	return operand, nil
}

func (v *variables) getValue(name string, isSkipping bool) (string, error) {
	name = strings.ToLower(strings.TrimSpace(name))
	value, exists := v.values[name]
	if !exists && isSkipping {
		value, exists = v.skippedValues[name]
	}
	if !exists {
		return "", fmt.Errorf("variable %q is not set: add a set step before this line, or pass --set", name)
	}
	v.isUsed[name] = true
	return value, nil
}
