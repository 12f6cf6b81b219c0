package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/member/naming"
)

// An outcomeOfOrder gathers the receipts for one order. Only those say what goes: the command has no rule of its own.
type outcomeOfOrder struct {
	*erasing
	history.Placing
	key    *history.Key           // may be nil
	before []history.Recollection // of the path, from before the order

	takes  map[string][]history.Set // by keeper
	left   []error                  // what the receipts leave
	untold []string                 // the keepers that have not taken the order
	silent []string                 // and those that have, without a receipt
}

// give fails only if this router's own bin could not be erased.
func (o *outcomeOfOrder) give(ctx context.Context, source mirror.Source, order history.Order) error {
	amendment := history.Amendment{Order: &order, Path: filelist.Escape(o.path)}
	for _, r := range o.before {
		for _, v := range r.Versions {
			if v.Sealed != "" && r.Name == source.Name && history.IsUnder(v.Name, o.path) && r.Spans.Gives(o.scope.Folders, v.Version) {
				amendment.Sealed = append(amendment.Sealed, v.Sealed)
			}
		}
	}
	receipts, err := history.Give(ctx, source, amendment)
	switch {
	case errors.Is(err, history.ErrNoReceipt):
		o.silent = append(o.silent, keeperName(source))
	case err != nil && o.now:
		return err
	case err != nil:
		o.sayf("%s: %v", source.Name, err)
		o.untold = append(o.untold, source.Name)
	}
	left := len(o.left)
	for _, receipt := range receipts {
		o.takes[source.Name] = append(o.takes[source.Name], receipt.Takes)
		for _, stay := range receipt.Stays {
			if err := o.explain(source, stay); err != nil {
				o.left = append(o.left, err)
			}
		}
	}
	if o.now && err == nil {
		o.printf("%s earlier versions of %s are erased from this router's bin.", either(len(o.left) == left, "The", "Any other"), printable("/"+o.path))
	}
	waiting, _ := history.Summaries(ctx, source) // the order itself is stored
	o.sayErasures(&o.keepers, waiting)
	return nil
}

// explain returns nil for what the member cannot have meant.
func (o *outcomeOfOrder) explain(source mirror.Source, s history.Stay) error {
	at, files := keeperName(source), plural(s.Count, "file")
	name, _ := url.PathUnescape(s.Name) // its keeper has escaped it
	example := either(name == "", "", ", such as "+printable(name))
	switch s.Why {
	case history.Former:
		if o.folder != "" || o.isPublishedNow(s.Folder) {
			return nil
		}
		return fmt.Errorf("versions of that path stay at %s from a folder that was published before this one, as before a move. To erase those, run this with --folder %s", at, printable(string(s.Folder)))
	case history.Unlabelled:
		if o.key != nil && unopened(o.before) == 0 { // it has named those of the path
			return nil
		}
		return fmt.Errorf("any sealed version of that path stays at %s if an earlier wick has sealed it, since %s", at, whyUnopened(s.Count, o.key))
	case history.Undated:
		return fmt.Errorf("%s keeps %s under that path%s, and cannot tell whether the site had dropped them by the time of this order: run this again", at, files, example)
	case history.Stranded:
		return fmt.Errorf("at %s, an earlier version of %s has yet to reach the bin, as when a disk is full. %s", at, printable(name), either(o.now, "Run this again once it has", "It is erased once it has"))
	case history.Away:
		return fmt.Errorf("at %s, the disk that was mounted at %s in the copy is not there. %s. If it is gone for good, delete its line from %s there",
			at, printable(name), either(o.now, "Run this again once it is back", "The erasure waits for it"), mirror.PlacesFile)
	case history.Foreign:
		return fmt.Errorf("the bin at %s has %s under that path from when its folder was a mirror or another site's copy. Only its member can erase those, with --now", at, files)
	case history.Stray:
		if source.Name == "" && !o.own { // the folder is no longer a copy
			return nil
		}
		return fmt.Errorf("the copy at %s has %s under that path that wick did not put there%s. Only its member can delete those", at, files, example)
	case history.Nameless:
		return fmt.Errorf("the copy at %s has %s that it has fetched and not yet named, and that may be of this path%s. Unless it follows the site again, only its member can delete those", at, files, example)
	case history.Left:
		return fmt.Errorf("%s has left an earlier copy of the site in another folder%s, which no erasure reaches. Only its member can delete that", at, example)
	case history.SetAside:
		return fmt.Errorf("the copy at %s has %s of that path in %s, where it puts what was changed there%s. Only its member can delete those", at, files, mirror.ChangedFolder, example)
	}
	return fmt.Errorf("%s keeps %s under that path, for a reason that only a newer wick knows", at, files)
}

// isPublishedNow reports whether a folder is one of those that the site's copies follow.
func (o *outcomeOfOrder) isPublishedNow(id history.FolderID) bool {
	return slices.ContainsFunc(o.before, func(r history.Recollection) bool {
		return len(r.Spans) > 0 && o.isPublished(r) && r.Spans[len(r.Spans)-1].Folder == id
	})
}

// end returns nil only if every copy has given a receipt that leaves nothing but what the folder has.
func (o *outcomeOfOrder) end(ctx context.Context) error {
	asked := o.keepers
	after, unread := o.recall(ctx, &asked, "", time.Time{}, o.key)
	if len(asked.sources) < len(o.sources) {
		unread = fmt.Errorf("wick cannot tell whether the same text stays under another path, so run this again: %w", cmp.Or(unread, errors.New("a history could not be read")))
	}
	endings := slices.Concat([]error{o.checkFolder(), unread, o.checkOtherNames(after)}, o.left)
	if len(o.untold) > 0 {
		endings = append(endings, unsavedError{fmt.Errorf("this has not reached %s. This router repeats it when they next meet, and the %d days begin then. Run it again then, to learn whether anything stays",
			strings.Join(o.untold, ", "), history.ErasureDays)})
	}
	if o.Unstored {
		endings = append(endings, unsavedError{errors.New("the erasure is ordered, but this router cannot store it, as on a full disk. After a restart it would not repeat it, so run this again once it can")})
	}
	if len(o.silent) > 0 {
		endings = append(endings, unsavedError{fmt.Errorf("%s has the order, but %w, and can miss versions. Run this again once it is upgraded", strings.Join(o.silent, ", "), history.ErrNoReceipt)})
	}
	return worstOf(endings)
}

// checkFolder fails if the order spares a file that the folder may no longer have, or this machine keeps one.
func (o *outcomeOfOrder) checkFolder() error {
	var doubted []string
	for _, escaped := range o.Doubted[o.id] {
		if name, _ := url.PathUnescape(escaped); history.IsUnder(name, o.path) { // the router has escaped it
			doubted = append(doubted, name)
		}
	}
	keptHere := slices.ContainsFunc(o.before, func(r history.Recollection) bool {
		return r.Name == "" && !o.now && slices.ContainsFunc(r.Versions, func(v history.Recalled) bool {
			return v.End != mirror.Current && v.Kept && v.Size > 0 && r.Spans.Gives(o.scope.Folders, v.Version)
		})
	})
	last := filepath.Join(o.meant.Top(), o.path)
	_, absent := os.Lstat(last)
	switch {
	case len(doubted) > 0:
		return fmt.Errorf("the last version of %s stays, since wick cannot tell whether you meant to be rid of it: %s. Run \"wick confirm %s\" if you did, and then this command again",
			plural(len(doubted), "file"), someNames(doubted), naming.Quote(o.block.Name))
	case o.Unfinished:
		return errors.New("the router has not finished reading the folder, so a version that you have just deleted or replaced may stay. Run this again once no large file is being written")
	case keptHere:
		return errors.New("this router still keeps versions from when it was a second router: add --now to erase those at once, and for good")
	case o.own && o.meant.Port == 0 && o.meant.Folder != "" && absent == nil:
		return fmt.Errorf("the site is unpublished, but its last version stays as %s: delete that to be rid of it", printable(last))
	}
	return nil
}

// goes reports whether a version is on a receipt.
func (o *outcomeOfOrder) goes(r history.Recollection, v history.Recalled) bool {
	return slices.ContainsFunc(o.takes[r.Name], func(s history.Set) bool { return s.Takes(v) })
}

// checkOtherNames fails if a text on a receipt stays under another path, in any of a site's folders. An unpublished copy may have the path itself.
func (o *outcomeOfOrder) checkOtherNames(after []history.Recollection) error {
	texts := map[filelist.Sum]bool{}
	for _, r := range slices.Concat(o.before, after) {
		for _, v := range r.Versions {
			texts[v.Sum] = texts[v.Sum] || v.Size > 0 && !v.Pending() && o.goes(r, v)
		}
	}
	var names, hollow []string
	for _, r := range after {
		for _, v := range r.Versions {
			under := history.IsUnder(v.Name, o.path)
			here := r.Spans.Gives(o.scope.Folders, v.Version) && (o.isPublished(r) != o.unpublished || o.liesAt(r))
			switch {
			case v.Size == 0 || slices.ContainsFunc(r.Erasures, func(e history.Erasure) bool { return r.Name != "" && e.Takes.Takes(v) }):
			case v.Hollow && texts[v.Sum]:
				hollow = append(hollow, v.Name) // any other has just been given its text
			case !v.Kept || v.Hollow:
			case here && !under && texts[v.Sum]:
				names = append(names, v.Name)
			case !here && (texts[v.Sum] || under && !o.isPublished(r)):
				names = append(names, v.Name+" in another or an --unpublished folder")
			}
		}
	}
	if hollow = slices.Compact(slices.Sorted(slices.Values(hollow))); len(hollow) > 0 && len(names) == 0 {
		return fmt.Errorf("this also takes the text of %s from before a renaming, which wick 0.7.0 has sealed without a file of its own%s", someNames(hollow),
			either(o.now, "", ". To keep that, run this again with --cancel"))
	} else if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) > 0 {
		return fmt.Errorf("the same text stays under %s: %s. To be rid of it, delete and erase those too", plural(len(names), "other path"), someNames(names))
	} else if count := max(unopened(o.before), unopened(after)); count > 0 && o.path != "" {
		return fmt.Errorf("wick cannot tell whether the same text stays under another path, since %s", whyUnopened(count, o.key))
	}
	return nil
}
