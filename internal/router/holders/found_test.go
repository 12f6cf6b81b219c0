package holders

import (
	"testing"
	"time"
)

// The model in package replica has found these stories. Here they run with real folders.

func TestAVersionThatWasNeverPublishedIsNotShownAsTheEarlierOne(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		third.serves("one")
		third.stalled.Store(true)
		first.edit("unpublished")
		second.until(func() bool { return second.read("a.txt") == "unpublished" })
		second.copiesNothing()
		first.edit("the last of three")
		second.hearsAllOf(first)
		if ahead := second.shows("a.txt"); ahead != "" && ahead != "one" {
			third.servesOnly(ahead, "the last of three")
		}
	})
}

func TestFollowersThatBothLackAnEditStillAgreeWhenTheFirstReturns(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		third.serves("one")
		resume := second.copiesNothing()
		third.copiesNothing()
		first.edit("later")
		second.hearsAllOf(first)
		third.hearsAllOf(first)
		first.stop()
		time.Sleep(time.Minute)
		resume()
		third.stalled.Store(true)
		first.start()
		neverGoesBack(t, second, third)
	})
}

func TestAFollowerThatHasRelayedANewFileNeverDeniesIt(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		second.copiesNothing()
		first.write("b.txt", "new")
		second.until(func() bool { return second.shows("b.txt") == "new" })
		first.stop()
		if second.shows("b.txt") == denied {
			t.Error("it says that there is no such file")
		}
	})
}

func TestAFollowerThatHearsADeafFirstHolderStillNeedsItsArbiters(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		first.write("c.txt", "whose acknowledgement is the last that the first holder hears")
		must(0, first.files.Scan(first.alive))
		time.Sleep(time.Second)
		first.stalled.Store(true)
		time.Sleep(6 * time.Second)
		first.write("b.txt", "the last that it hears")
		must(0, first.files.Scan(first.alive))
		second.hearsAllOf(first)
		part(first, second, allDoors)
		first.edit("later")
		neverGoesBack(t, first, second)
	})
}
