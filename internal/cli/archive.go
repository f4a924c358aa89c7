package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
	"keelstone.example/keelstone/internal/store/bucket"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		return newGroupCommand("archive", "Choose where the network is archived, or check or prune its archive", newSetArchiveCommand(), newCheckArchiveCommand(), newPruneArchiveCommand(), newStopArchiveCommand())
	})
}

// place is a flag that names an archive.
type place string

func (p *place) MarshalText() ([]byte, error) { return []byte(*p), nil }

func (p *place) UnmarshalText(text []byte) error {
	if string(text) == noArchive {
		return errors.New("that is no place: write ./none for a folder of that name")
	}
	cleaned, err := bucket.Clean(string(text))
	*p = place(cleaned)
	return err
}

// noArchive is what init takes in place of a place.
const noArchive = "none"

// placeOrNone is a place that is left empty by noArchive.
type placeOrNone place

func (p *placeOrNone) MarshalText() ([]byte, error) { return []byte(*p), nil }

func (p *placeOrNone) UnmarshalText(text []byte) error {
	if string(text) == noArchive {
		*p = ""
		return nil
	}
	return (*place)(p).UnmarshalText(text)
}

const placeHelp = "a folder, or s3://BUCKET/PREFIX[?endpoint=URL&region=NAME]"

func newSetArchiveCommand() *cobra.Command {
	var f operatorFlags
	var to place
	cmd := &cobra.Command{
		Use:   "set --dir D --archive PLACE",
		Short: "Start to archive a running network, or move its archive",
		Long: `Checks that PLACE can be written, and tells the replicas. They write every round, a
base of every leaf, and the signed spends that their logs still have. "keelstone
status" shows when the archive is current. To move an archive, copy it first. This
command then adds the signed spends that the old place has gained since. Run again,
it fills any gap from the places that were left.

On S3, this command and each replica need AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY, or AWS's shared credentials file.` + rerunHelp,
		Example: `  keelstone archive set --dir net --archive s3://vouchers/archive`,
		RunE:    func(cmd *cobra.Command, _ []string) error { return setArchive(cmd, &f, to) },
	}
	f.add(cmd)
	textFlag(cmd, &to, "archive", "the `place`: "+placeHelp)
	require(cmd, "archive")
	return cmd
}

func newStopArchiveCommand() *cobra.Command {
	var f operatorFlags
	cmd := &cobra.Command{
		Use:   "stop --dir D",
		Short: "Stop archiving, and leave what has been written",
		Long: `The replicas stop keeping their logs for the archive. Signed spends that it lacks are
then lost, though their leaves are not. This is the way out when an archive stays down
so long that a shard refuses spends as full. With no archive, a start after a full
stop waits for every node, even if the certifiers have approved --cold-start quorum.`,
		Example: `  keelstone archive stop --dir net`,
		RunE:    func(cmd *cobra.Command, _ []string) error { return setArchive(cmd, &f, "") },
	}
	f.add(cmd)
	return cmd
}

func setArchive(cmd *cobra.Command, f *operatorFlags, to place) error {
	return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
		text := "the replicas now archive to " + string(to)
		if to == "" {
			text = "the replicas no longer archive"
		}
		return map[string]place{"archive": to}, text, changes.SetArchive(ctx, o, string(to))
	})
}
