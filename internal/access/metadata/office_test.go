package metadata

import "testing"

func TestAnOfficeDocumentIsHeldBackForAnyPropertyThatMayNameSomebody(t *testing.T) {
	const space = ` xmlns="http://schemas.openxmlformats.org/officeDocument/2006/a"`
	office := func(properties string) string { return "<Properties" + space + ">" + properties + "</Properties>" }
	custom := func(name, value string) string {
		return office(`<property pid="2" name="` + name + `"><vt:lpwstr>` + value + "</vt:lpwstr></property>")
	}
	open := func(properties string) string {
		return `<office:document-meta xmlns:office="urn:oasis:names:tc:opendocument:xmlns:office:1.0"><office:meta>` + properties + "</office:meta></office:document-meta>"
	}
	picture := func(address string) string {
		return "<document" + space + `><docPr descr="` + address + `"/></document>`
	}
	named, unnamed := Traces{Perhaps: true, Names: "jo"}, Traces{Perhaps: true}
	for part, want := range map[string]Traces{
		custom("_AuthorEmailDisplayName", "jo"): named, custom("MSIP_Label_0-0_Owner", "jo"): named, custom("Erstellt von", "jo"): unnamed,
		office("<Manager>jo</Manager>"): named, office("<Company>Jo's</Company>"): unnamed, open(`<meta:user-defined meta:name="Info 1">jo</meta:user-defined>`): unnamed,
		"<w:settings" + space + `><w:docVars><w:docVar w:name="UserName" w:val="jo"/></w:docVars></w:settings>`: named,
		office(`<Template>C:\Users\jo\a.dotx</Template>`):                                                       named, open(`<meta:template xlink:href="../../../home/jo/a.ott"/>`): named,
		picture("Macintosh HD:Users:jo:Desktop:a.png"): named, picture(`C:\Documents and Settings\jo\a.png`): named, picture(`file:///C:%5CUsers%5Cjo%5Ca.png`): named,
		picture("file:///C:/Documents%20and%20Settings/jo/a.png"): named, picture("/media/jo/stick/a.png"): named, picture("/run/media/jo/stick/a.png"): named,
		picture(`\\server\home\jo\a.png`): named, picture("https://a-my.sharepoint.com/personal/jo/Documents/a.png"): named, picture("/Users/jo/a.png"): named,

		office("<Company></Company><Pages>3</Pages><Application>Microsoft Office Word</Application><TitlesOfParts><vt:vector><vt:lpstr>Salt</vt:lpstr></vt:vector></TitlesOfParts>"): {},
		custom("KSOProductBuildVer", "2052-11.1"): {}, open(`<dc:title>Salt</dc:title><meta:user-defined meta:name="Info 1"/>`): {},
		picture("media/a/b.png"): {}, picture("https://a.example/home/about/"): {}, picture("https://a.example/media/a/b"): {},
	} {
		if got := findNames("a.docx", zipped("a.xml", part)); got != want {
			t.Errorf("%s has %#v", part, got)
		}
	}
}
