package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newACLCommand() *cobra.Command {
	return newCommandGroup("acl", "List and change the access rules", newListACLsCommand(), newSetACLCommand(), newRemoveACLCommand())
}

func newListACLsCommand() *cobra.Command {
	command := &cobra.Command{Use: "ls", Aliases: []string{"list"}, Short: "List the access rules", Args: cobra.NoArgs}
	return newClientCommand(command, func(i *invocation, _ []string) error {
		request := &wire.Request{Operation: &wire.Request_ListAcls{ListAcls: &wire.ListAcls{}}}
		return printResponse(i, request, apijson.NewACLList, func(p *printer, list apijson.ACLList) {
			p.printRow("PATH", "PRINCIPAL", "PERMISSIONS")
			for _, rule := range list.Rules {
				p.printRow(rule.Path, rule.Principal, strings.Join(rule.Permissions, ","))
			}
		})
	})
}

func newSetACLCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set PATH PRINCIPAL PERMISSIONS",
		Short: "Set the permissions of a principal on PATH and everything below it",
		Long: "Set the permissions of a principal on PATH and everything below it.\n\n" +
			"PRINCIPAL is the name in a client certificate, or * for every client. PERMISSIONS is a\n" +
			"comma-separated list of read, write, lock and admin. Rules apply only in a cell that uses TLS.",
		Example: "  lockcell acl set /dispatch worker read,write,lock",
		Args:    cobra.ExactArgs(3),
	}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		rule := &wire.AclRule{Path: arguments[0], Principal: arguments[1]}
		for name := range strings.SplitSeq(arguments[2], ",") {
			bitIndex := slices.Index(apijson.PermissionNames, strings.ToLower(strings.TrimSpace(name)))
			if bitIndex < 0 {
				return newUsageError("unknown permission %q, expected one of: %s", name, strings.Join(apijson.PermissionNames, ", "))
			}
			rule.Permissions |= 1 << bitIndex
		}
		err := setACLRule(i, rule)
		if err == nil && i.config.Credentials == nil && !i.isJSON {
			i.printNote("the rule is stored, but has no effect until the cell uses TLS")
		}
		return err
	})
}

func newRemoveACLCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rm PATH PRINCIPAL", Aliases: []string{"remove"}, Args: cobra.ExactArgs(2),
		Short: "Remove the rule of a principal on PATH",
	}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		// A mistyped name must not look like revoked access.
		response, err := i.execute(&wire.Request{Operation: &wire.Request_ListAcls{ListAcls: &wire.ListAcls{}}})
		if err != nil {
			return err
		}
		isNamed := func(rule *wire.AclRule) bool {
			return rule.GetPath() == arguments[0] && rule.GetPrincipal() == arguments[1]
		}
		if !slices.ContainsFunc(response.GetAcls().GetRules(), isNamed) {
			failure := wire.NewError(wire.Code_NOT_FOUND, "principal %q has no rule on path %q", arguments[1], arguments[0])
			return addHint(convertFailure(failure), "'lockcell acl ls' lists the rules that you may change.")
		}
		return setACLRule(i, &wire.AclRule{Path: arguments[0], Principal: arguments[1]})
	})
}

func setACLRule(i *invocation, rule *wire.AclRule) error {
	return i.changeSettings(&wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{Rule: rule}}})
}
