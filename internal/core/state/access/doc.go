// Package access holds the access rules, and the quotas of subtrees and principals.
//
// It writes the records of KindACLRule and KindQuota, and knows no other table. Packages files and locks maintain the
// use that a Quota counts.
package access
