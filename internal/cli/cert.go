package cli

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/network/pki"
)

const (
	authorityBaseName   = "ca"
	certificateDay      = 24 * time.Hour
	maxCertificateDays  = 36500
	defaultCADirectory  = "certs"
	certificateFileType = ".crt"
	keyFileType         = ".key"
)

func newCertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cert",
		Short: "Create a CA and certificates for mutual TLS",
		Example: "  lockcell cert create-ca\n" +
			"  lockcell cert issue r1 --role replica --hosts r1.example.com\n" +
			"  lockcell cert issue admin --role operator\n" +
			"  lockcell cert issue dispatch",
	}
	command.AddCommand(newCertCreateCACommand(), newCertIssueCommand(), newCertShowCommand())
	return command
}

// certificateFlags are the flags of the commands that create a certificate.
type certificateFlags struct {
	caDirectory string
	dayCount    int
}

func (f *certificateFlags) register(command *cobra.Command, defaultValidity time.Duration) {
	command.Flags().StringVar(&f.caDirectory, "ca-dir", defaultCADirectory, "`directory` of ca.crt and ca.key")
	command.Flags().IntVar(&f.dayCount, "days", int(defaultValidity/certificateDay), "validity period")
}

func (f *certificateFlags) getValidity() (time.Duration, error) {
	if f.dayCount < 1 || f.dayCount > maxCertificateDays {
		return 0, newUsageError("--days is %d, expected 1 to %d", f.dayCount, maxCertificateDays)
	}
	return time.Duration(f.dayCount) * certificateDay, nil
}

func newCertCreateCACommand() *cobra.Command {
	var flags certificateFlags
	command := &cobra.Command{
		Use:   "create-ca",
		Short: "Create the certificate authority of one cell",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			validity, err := flags.getValidity()
			if err != nil {
				return err
			}
			authority, err := pki.CreateAuthority("lockcell CA", validity)
			if err != nil {
				return err
			}
			return saveKeyPair(command.OutOrStdout(), authority, flags.caDirectory, authorityBaseName)
		},
	}
	flags.register(command, pki.DefaultAuthorityValidity)
	return command
}

type issueFlags struct {
	certificateFlags
	role            string
	hosts           []string
	outputDirectory string
}

func newCertIssueCommand() *cobra.Command {
	var flags issueFlags
	command := &cobra.Command{
		Use:   "issue NAME",
		Short: "Create NAME.crt and NAME.key, signed by the CA",
		Long: "Create NAME.crt and NAME.key, signed by the CA.\n\n" +
			"NAME is the --name of a replica, or the principal that ACLs refer to.\n" +
			"Any number of members with \"serve --role gateway\" can share one certificate with --role gateway.\n" +
			"A certificate with --role standby has the authority of a replica's, because its holder can be promoted.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.issueCertificate(command.OutOrStdout(), arguments[0])
		},
	}
	flags.register(command, pki.DefaultCertificateValidity)
	command.Flags().StringVar(&flags.role, "role", string(pki.RoleClient), "client, operator, replica (or voter), gateway or standby")
	command.Flags().StringSliceVar(&flags.hosts, "hosts", nil, "DNS names and IP `addresses` of a member's HTTP API, besides localhost, 127.0.0.1 and ::1")
	command.Flags().StringVar(&flags.outputDirectory, "output-dir", "", "`directory` for the new files (default: --ca-dir)")
	return command
}

func (f *issueFlags) issueCertificate(output io.Writer, name string) error {
	if strings.Contains(name, "/") {
		return newUsageError("name %q contains a slash and cannot be a file name", name)
	}
	validity, err := f.getValidity()
	if err != nil {
		return err
	}
	request := pki.CertificateRequest{Name: name, Role: pki.Role(strings.ToLower(f.role)), Hosts: f.hosts, Validity: validity}
	if request.Role == "voter" { // The name of this role in "serve --role".
		request.Role = pki.RoleReplica
	}
	if request.Role.ServesClients() {
		request.Hosts = append(request.Hosts, "localhost", "127.0.0.1", "::1")
		slices.Sort(request.Hosts)
		request.Hosts = slices.Compact(request.Hosts)
	}
	authority, err := readAuthority(f.caDirectory)
	if err != nil {
		return fmt.Errorf("read the CA (select one with --ca-dir, or run \"lockcell cert create-ca\"): %w", err)
	}
	issued, err := pki.IssueCertificate(authority, request)
	if errors.Is(err, pki.ErrUnknownRole) {
		return newUsageError("%w", err)
	} else if err != nil {
		return err
	}
	return saveKeyPair(output, issued, cmp.Or(f.outputDirectory, f.caDirectory), name)
}

func readAuthority(directory string) (authority pki.KeyPair, err error) {
	if authority.CertificatePEM, err = pki.ReadFile(filepath.Join(directory, authorityBaseName+certificateFileType)); err == nil {
		authority.KeyPEM, err = pki.ReadFile(filepath.Join(directory, authorityBaseName+keyFileType))
	}
	return authority, err
}

func saveKeyPair(output io.Writer, pair pki.KeyPair, directory, baseName string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	certificatePath, keyPath := filepath.Join(directory, baseName+certificateFileType), filepath.Join(directory, baseName+keyFileType)
	if err := pair.Save(certificatePath, keyPath); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w; move it away or choose another directory", err)
	} else if err != nil {
		return err
	}
	fmt.Fprintf(output, "created %s and %s\n", certificatePath, keyPath)
	return nil
}

func newCertShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show FILE",
		Short: "Print the name, role and expiry of each certificate in a PEM file",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			content, err := pki.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			certificates, err := pki.ParseCertificates(content)
			if err != nil {
				return fmt.Errorf("file %q: %w", arguments[0], err)
			}
			output := newPrinter(command)
			for _, certificate := range certificates {
				printCertificate(output.stdout, certificate)
			}
			return output.flush()
		},
	}
}

func printCertificate(output io.Writer, certificate *x509.Certificate) {
	role, authorityKeyID := string(pki.DescribeRole(certificate)), certificate.AuthorityKeyId
	if certificate.IsCA {
		role, authorityKeyID = "CA", certificate.SubjectKeyId
	}
	fmt.Fprintf(output, "%q\n  role:    %s\n  starts:  %s\n  expires: %s\n  CA key:  %x\n  SHA-256: %x\n", pki.GetPrincipal(certificate),
		role, certificate.NotBefore.Format(time.RFC3339), certificate.NotAfter.Format(time.RFC3339), authorityKeyID, sha256.Sum256(certificate.Raw))
	hosts := slices.Clone(certificate.DNSNames)
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	if len(hosts) > 0 {
		fmt.Fprintf(output, "  hosts:   %q\n", hosts)
	}
}
