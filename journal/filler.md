# Filler that rounds an answer's size

## Problem

A reader's first hop counts the bytes of each answer. If it knows the sizes of the sites' pages, [it can name the site](bugs/friend-knows-a-page-by-its-size.md).

## Options

| Option | Verdict |
| --- | --- |
| Filler after the answer, which costs no wait | A program hangs up once it has its page, and the first hop sees when. Not built |
| A new kind of record | Readers of 0.3.1 reset a stream on one. They skip what follows an ack, so filler is acks |
| Sizes that double without end | A slow reader would wait for minutes before a film's last bytes. Not built |
| Filler spread through the answer | The reader's acks, one for each 64 KiB of data, would show its share. Not built |
| 64 KiB for even the smallest answer | It would hide all the study's pages, which have 10 to 60 KiB. But a page with 200 small pictures would take 13 MB, and each answer 8 s on the slowest line that wick supports. Not built |
| **4, 8, 16 or 32 KiB, or a multiple of 64 KiB, before the last record** | Built |

## Results

This is run H of [the leak studies](figures/leaks.md#runs), with public blocks. The observers know the rule, and name the most popular site whose page has the size that they see.

| The first hop names the site | Without filler | With it |
| --- | --- | --- |
| By size | 34.2% (32.4 to 36.1) | 9.1% (8.1 to 10.2) |
| By popularity alone | 4.7% | 4.7% |
| With all observers, and no sizes | 26.4% | 25.2% |

## Cost

By the rule, the study's pages take about 40% more bytes, and the workloads' page of 50 KiB 27% more. A download grows by under 64 KiB, and a tiny answer to 4 KiB.
The last bytes of an answer wait for its filler, which is 52 ms at most on a line of 10 Mbit/s. The figures in journal/figures were measured without filler.
