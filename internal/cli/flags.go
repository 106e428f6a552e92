package cli

import (
	"errors"
	"strconv"

	"github.com/spf13/pflag"
)

// tlsFlags are the TLS flags of servers and clients.
type tlsFlags struct {
	caFile          string
	certificateFile string
	keyFile         string
}

func (f *tlsFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.caFile, "tls-ca", "", "PEM `file` with the trusted CA certificates")
	flags.StringVar(&f.certificateFile, "tls-cert", "", "PEM `file` with the certificate of this process")
	flags.StringVar(&f.keyFile, "tls-key", "", "PEM `file` with the private key of --tls-cert")
}

// isEnabled reports whether the flags are set, and fails if only some of them are.
func (f *tlsFlags) isEnabled() (bool, error) {
	if *f == (tlsFlags{}) {
		return false, nil
	}
	if f.caFile == "" || f.certificateFile == "" || f.keyFile == "" {
		return false, newUsageError("--tls-ca, --tls-cert and --tls-key are required together")
	}
	return true, nil
}

// positiveFlag is a decimal integer for which 0 means that the flag is absent. It rejects "" and "0",
// so that an unset shell variable cannot remove a condition.
type positiveFlag uint64

func (f *positiveFlag) Type() string   { return "uint" }
func (f *positiveFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

func (f *positiveFlag) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value == 0 {
		return errors.New("expected a positive decimal integer")
	}
	*f = positiveFlag(value)
	return nil
}

// decimalFlag is an unsigned integer. pflag's own would read "010" as 8.
type decimalFlag uint64

func (f *decimalFlag) Type() string   { return "uint" }
func (f *decimalFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

func (f *decimalFlag) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return errors.New("expected an unsigned decimal integer")
	}
	*f = decimalFlag(value)
	return nil
}

// nonEmptyFlag is a string for which "" means that the flag is absent.
type nonEmptyFlag string

func (f *nonEmptyFlag) Type() string   { return "string" }
func (f *nonEmptyFlag) String() string { return string(*f) }

func (f *nonEmptyFlag) Set(text string) error {
	if text == "" {
		return errors.New("the value is empty")
	}
	*f = nonEmptyFlag(text)
	return nil
}

func parsePositiveArgument(name, text string) (uint64, error) {
	var value positiveFlag
	if err := value.Set(text); err != nil {
		return 0, newUsageError("%s is %q, %w", name, text, err)
	}
	return uint64(value), nil
}
