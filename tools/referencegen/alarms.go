package main

import (
	"cmp"
	"go/ast"
	"go/token"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	alarmNamePattern    = regexp.MustCompile(`^[aA]larm[A-Z]`)
	alarmCommentPattern = regexp.MustCompile(`^\w+ \((warning|critical|warning or critical)\) means that (.+) Action: (.+)$`)
)

// alarmSection lists the alarms that are declared in directory or below, unless a section has a longer match.
type alarmSection struct{ directory, heading string }

var alarmSections = []alarmSection{
	{"node", "Every role"}, {"router", "Router"}, {"cache", "Cache"}, {"ca", "Every CA"}, {"ca/member", "Member's CA"},
	{"ca/anchor", "Trust anchor"}, {"ca/hosting", "Hosting process"}, {"repo", "Replica"}, {"operator", "Health and dashboard"},
}

type alarm struct {
	section                         alarmSection
	code, severity, meaning, action string
}

func addAlarms(output *page, files []sourceFile) {
	var alarms []alarm
	for _, file := range files {
		alarms = append(alarms, listAlarms(output, file)...)
	}
	for _, file := range files {
		for _, code := range listLiteralCodes(file.syntax) {
			if !slices.ContainsFunc(alarms, func(described alarm) bool { return described.code == code }) {
				output.addErrorf("%s: alarm %q has no description: declare it as a constant alarmNAME", file.directory, code)
			}
		}
	}
	slices.SortFunc(alarms, func(left, right alarm) int { return strings.Compare(left.code, right.code) })
	for _, section := range alarmSections {
		output.addParagraph("## " + section.heading)
		output.startTable("Code", "Severity", "Meaning", "What to do")
		for _, alarm := range alarms {
			if alarm.section == section {
				output.addRow(formatCode(alarm.code), alarm.severity, capitalize(alarm.meaning), alarm.action)
			}
		}
	}
}

// listAlarms returns the string constants of file whose names match alarmNamePattern.
func listAlarms(output *page, file sourceFile) (alarms []alarm) {
	var section alarmSection
	for _, candidate := range alarmSections {
		if strings.HasPrefix(file.directory+"/", candidate.directory+"/") && len(candidate.directory) > len(section.directory) {
			section = candidate
		}
	}
	for _, declaration := range file.syntax.Decls {
		constants, ok := declaration.(*ast.GenDecl)
		if !ok || constants.Tok != token.CONST {
			continue
		}
		for _, specification := range constants.Specs {
			constant := specification.(*ast.ValueSpec)
			name := constant.Names[0].Name
			if !alarmNamePattern.MatchString(name) || len(constant.Values) == 0 || getStringLiteral(constant.Values[0]) == "" {
				continue
			}
			switch match := alarmCommentPattern.FindStringSubmatch(getFirstParagraph(cmp.Or(constant.Doc, constants.Doc))); {
			case match == nil:
				output.addErrorf(`%s: expected the comment "%s (warning|critical) means that ... Action: ..."`, file.directory, name)
			case section.heading == "":
				output.addErrorf("%s: alarmSections has no role for %s", file.directory, name)
			default:
				alarms = append(alarms, alarm{section, getStringLiteral(constant.Values[0]), match[1], match[2], match[3]})
			}
		}
	}
	return alarms
}

// listLiteralCodes returns the string literals that precede a severity among arguments or fields.
func listLiteralCodes(syntax *ast.File) (codes []string) {
	for node := range ast.Preorder(syntax) {
		var values []ast.Expr
		switch node := node.(type) {
		case *ast.CallExpr:
			values = node.Args
		case *ast.CompositeLit:
			values = node.Elts
		}
		for index := 1; index < len(values); index++ {
			if code := getStringLiteral(values[index-1]); code != "" && isSeverity(values[index]) {
				codes = append(codes, code)
			}
		}
	}
	return codes
}

func isSeverity(value ast.Expr) bool {
	switch value := value.(type) {
	case *ast.KeyValueExpr:
		return isSeverity(value.Value)
	case *ast.SelectorExpr:
		return isSeverity(value.Sel)
	case *ast.Ident:
		return value.Name == "SeverityWarning" || value.Name == "SeverityCritical"
	}
	return false
}

// getStringLiteral returns "" unless value is a string literal, or a field with one.
func getStringLiteral(value ast.Expr) string {
	switch value := value.(type) {
	case *ast.KeyValueExpr:
		return getStringLiteral(value.Value)
	case *ast.BasicLit:
		text, _ := strconv.Unquote(value.Value)
		return text
	}
	return ""
}
