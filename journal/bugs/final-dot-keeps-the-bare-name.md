# final-dot-keeps-the-bare-name

State: not shown. Rank 3. Harm: availability.

Under a link that ends in a dot, a program's redirects and cookies keep the site's bare name, which opens nothing.

**Found by.** An independent test of clients, by a model, which saw it once. It has no script, and the project has no test of it.

**Cause.** From reading, `message.Rename` does not know the form with a dot.

**Tried and failed.** A fix was written and taken out. By reading, a reader on 0.7.0 would then have shown the link to a page under an alias.
