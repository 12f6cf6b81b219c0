package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/lab/workload"
)

func generateCommand() *cobra.Command {
	recipe := workload.NewRecipe(300, 1)
	fetching, deadline := recipe.Fetching.Duration(), recipe.Deadline.Duration()
	var load, churn float64
	var mesh string
	var changes variation
	cmd := &cobra.Command{
		Use:   "generate FILE",
		Short: "Write a new workload, with Lanternwick's proportions unless told otherwise",
		Example: "  wick-lab generate thin.json.gz --shape thin --routers 200 --seed 7 --churn 10\n" +
			"  wick-lab generate even.json.gz --demand even --seed 7",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			recipe.Fetching, recipe.Deadline = workload.ToMillis(fetching), workload.ToMillis(deadline)
			recipe.FetchesPerS *= load
			recipe.FaultsPerS *= churn
			suitDemand(&recipe, cmd.Flags().Changed)
			if mesh != "" {
				if recipe.Mesh, err = workload.Open(mesh); err != nil {
					return err
				}
			}
			w, err := workload.Generate(recipe)
			if err != nil {
				return err
			}
			if err := changes.apply(w); err != nil {
				return err
			}
			if err := w.Save(args[0]); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s: %d routers, %d links, %d blocks, %d events, %v\n",
				args[0], len(w.Routers), len(w.Links), len(w.Blocks), len(w.Events), w.Duration.Duration())
			return nil
		},
	}
	changes.register(cmd)
	flags := cmd.Flags()
	flags.StringVar((*string)(&recipe.Demand), "demand", string(recipe.Demand),
		"the sites and their readers: usual, or even, busy or lottery, which have defaults of their own for the size, times, churn and observers")
	flags.StringVar(&mesh, "mesh", "", "take the links from this workload")
	flags.StringVar((*string)(&recipe.Shape), "shape", string(recipe.Shape), "the graph: lanternwick, thin or lossy")
	flags.IntVar(&recipe.Routers, "routers", recipe.Routers, "number of routers")
	flags.Uint64Var(&recipe.Seed, "seed", recipe.Seed, "the same seed and flags give the same file")
	flags.Float64Var(&recipe.ObserverShare, "observers", recipe.ObserverShare, "share of routers that collude")
	flags.Float64Var(&recipe.BlocksEach, "blocks-each", recipe.BlocksEach, "blocks per router")
	flags.IntVar(&recipe.Apart, "apart", 0, "give each of this many of the busiest blocks a router that holds no busier one, as in Lanternwick's own workloads")
	flags.Float64Var(&load, "load", 1, "fetches per router, as a multiple of Lanternwick's")
	flags.Float64Var(&churn, "churn", 1, "faults per router, as a multiple of Lanternwick's")
	flags.IntVar(&recipe.LoneFailures, "lone-failures", 0, "failures 35 s apart, before the churn")
	flags.BoolVar(&recipe.Split, "split", false, "in place of the churn: flapping routers, a split, rival claims and a heal")
	flags.DurationVar(&fetching, "duration", fetching, "how long the load and the churn last")
	flags.DurationVar(&deadline, "deadline", deadline, "of each fetch; the run lasts that much longer")
	cmd.MarkFlagsMutuallyExclusive("mesh", "routers")
	cmd.MarkFlagsMutuallyExclusive("mesh", "shape")
	return cmd
}

// suitDemand gives a recipe its demand's own defaults, where no flag was given.
func suitDemand(r *workload.Recipe, given func(flag string) bool) {
	suited := r.For(r.Demand)
	for flag, take := range map[string]func(){
		"routers":   func() { r.Routers = suited.Routers },
		"duration":  func() { r.Fetching = suited.Fetching },
		"deadline":  func() { r.Deadline = suited.Deadline },
		"churn":     func() { r.FaultsPerS = suited.FaultsPerS },
		"observers": func() { r.ObserverShare = suited.ObserverShare },
	} {
		if !given(flag) {
			take()
		}
	}
}
