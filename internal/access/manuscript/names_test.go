package manuscript

import (
	"slices"
	"strings"
	"testing"
)

// pagesBy converts a text in both formats.
func pagesBy(t *testing.T, author, name, text string) (pages []Page) {
	for _, file := range [][]byte{
		word("<p><r><t>"+text+"</t></r></p>", "docProps/core.xml", "<p><creator>"+author+"</creator></p>"),
		open("<p>"+text+"</p>", "meta.xml", "<m><meta><creator>"+author+"</creator></meta></m>"),
	} {
		page, err := Convert(name+".docx", sectionOf(file), nil)
		if err != nil {
			t.Fatal(err)
		}
		pages = append(pages, page)
	}
	return pages
}

func TestAWholeNameIsStruckInEachUsualSpelling(t *testing.T) {
	for author, spellings := range map[string]string{
		"Νίκος Παπαδόπουλος": "ΝΙΚΟΣ ΠΑΠΑΔΟΠΟΥΛΟΣ;Nikos Papadopoulos", "Işık Yılmaz": "IŞIK YILMAZ;Isik Yilmaz", "İpek Çelik": "ipek celik",
		"Jürgen Groß": "Juergen Gross;JÜRGEN GROẞ;Ju\u0308rgen Groß", "Michał Kołodziej": "Michal Kolodziej", "Søren Ågård": "Soeren Aagaard;Soren Agard",
		"Đorđe Šarić": "Djordje Saric", "Þóra Ævars": "Thora Aevars", "Nguyễn Văn An": "Nguyen Van An;An Nguyen", "Анна Петрова": "Anna Petrova;ПЕТРОВА АННА",
		"Yuri Tolstoy": "Юрий Толстой", "Sean O'Brien": "SEAN OBRIEN;Sean O’Brien", "Ian McDonald": "IAN MCDONALD", "Jo Real": "Ｊｏ Ｒｅａｌ;JoReal;Jo R. Real",
		"山田太郎": "山田　太郎;山 田 太 郎", "佐藤 花子": "佐藤花子;花子 佐藤", "김민수": "김 민수", "Na Li": "LI NA;Li, Na", "สมชาย ใจดี": "สมชายใจดี", "דָּוִד כֹּהֵן": "דוד כהן", "مُحَمَّد عَلِي": "محمد علي",
	} {
		for typed := range strings.SplitSeq(spellings, ";") {
			for _, page := range pagesBy(t, author, typed+" - Salt", "(By "+typed+")") {
				if string(page.Text) != `(By \[name removed\])`+"\n" || page.Name != "Salt.md" {
					t.Errorf("%s for %s leaves %s with %q", typed, author, page.Name, page.Text)
				}
			}
		}
	}
}

func TestAPartOfANameLeavesTheFilesNameAndIsPointedOutInTheText(t *testing.T) {
	for author, parts := range map[string]string{
		"Jürgen Müller": "Mueller Muller MÜLLERS", "Michał Kołodziej": "Kolodziej Kołodzieja", "Анна Петрова": "Анны Петровой Petrova", "Виктор Ким": "Кима",
		"Νίκος Παπαδόπουλος": "Παπαδοπούλου", "Na Li": "Li li", "Bo Ng": "NG", "Anna Wolf": "Anny Wolfs", "张伟": "張偉", "Wei Zhang": "张伟", "山田太郎": "山田 太郎", "佐藤 花子": "佐藤", "佐々木花子": "佐々木", "李娜": "李 Li", "김민수": "김 민수 Minsu",
	} {
		for part := range strings.FieldsSeq(parts) {
			for _, page := range pagesBy(t, author, part+"_Salt", "Ask "+part+".") {
				if page.Name != "Salt.md" || !slices.Equal(page.Echoes, []string{part}) {
					t.Errorf("%s for %s leaves %s, and %q are pointed out", part, author, page.Name, page.Echoes)
				}
			}
		}
	}
}

func TestNoOtherWordIsCutForAName(t *testing.T) {
	for author, text := range map[string]string{
		"Ed Hall": "We talked. Halloween came early.", "Tom King": "She was looking. Tomorrow would do.", "He Li": "We met in the Library.", "Al So": "Also this.",
		"Will Young": "They will. Young people do.", "Jo Real": "Jo 25 real", "user": "A User", "李娜": "那里",
	} {
		for _, page := range pagesBy(t, author, "王国", text) {
			if string(page.Text) != text+"\n" {
				t.Errorf("%s leaves %q", author, page.Text)
			}
		}
	}
	if page := pagesBy(t, "王伟", "王国", "Text")[0]; page.Name != "王国.md" || !slices.Equal(page.Echoes, []string{"王"}) {
		t.Errorf("the page is %s, and %q are pointed out", page.Name, page.Echoes)
	}
}

func TestAPageIsServedOrElseItsPreviewSaysWhyNot(t *testing.T) {
	for text, held := range map[string]bool{"Author: Jo Real": false, "By: Jo Real, 1984": false, "Location: Paris": true, "Author: Ada Quill": true} {
		if page := pagesBy(t, "Jo Real", "a", text)[0]; (page.HeldBack != "") != held {
			t.Errorf("%q is held back for %q", page.Text, page.HeldBack)
		}
	}
}
